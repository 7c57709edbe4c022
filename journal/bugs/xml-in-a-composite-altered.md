# A move dropped the declaration of `xml` inside a composite
Status: fixed, by a refusal. Row: L16. Checks: `admitted-xml-in-composite-altered`

## Who found it
The project's own documents admitted it.

## How it showed
`<?xml version="1.0" encoding="UTF-8"?><payslip/>` was verified, and was `<payslip/>` after contract.

## Cause
A composite travels as its output, and the output of `xml` leaves the declaration out. Both stores hash that output, so they agreed.

## Fix
`BoundValues` already walks each column's type to any depth. It now also refuses `xml` that it reaches through a composite, at `plan`, at `amend`
and at the contract of a move that is running. Columns and arrays of `xml` travel as text, as before.

## Test
`BoundValuesTest.xmlIsRefusedOnlyInsideAComposite`, which failed without the fix.

## Cost
Such a table cannot be moved, even if no value has a declaration.

## What failed on the way
Nothing. Carrying the value needs a twin of each composite with text in that place, in both stores, and was not tried.
