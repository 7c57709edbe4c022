# Many datasets can fill a server's memory, and hold each other up
Status: open. Row: H10.

## Who found it
The trial of 500 datasets in one database that docs/limits.md reports. It was not run again.

## How it showed
Each of the agent's sessions grew to 400 MB, and to 1 GB during adoption. Fifteen datasets that wait for locks can hold up the rest.

## Cause
A session keeps the plans of every dataset that it has served, and `Pool` gives any connection to any dataset. `Turns` has 30 connections for datasets' own use, two each.

## Fix
None was tried. Retiring a session after so many datasets is easy, but not enough: under even traffic to 500, nearly every call would then be planned afresh in a new session.
Each dataset must first be kept to a few connections, which needs a pool that can choose one, and Hikari cannot.

## Test
None.
