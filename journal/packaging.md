# What goes in the archive

**The problem.** A release must run the demo wherever it is unpacked. The demo needs Java, PostgreSQL and OpenSearch, and a checkout gets OpenSearch through Maven.

| Choice | Taken | Why |
|---|---|---|
| Fetch OpenSearch at first use, or ship it | Ship it | Fetching needs Maven and a network, which a machine that was given an archive may lack. The price is size: the archive is 246 MB, of which our own jars and their libraries are 39 MB. Leaving out two modules that we never use saves 91 MB unpacked. |
| Ship PostgreSQL | No | It links against the system's libraries, and whoever migrates PostgreSQL can install it. |
| A launcher of its own, or the checkout's | The checkout's | Java's flags and the search for PostgreSQL then stand once. A `runtime/` folder is the only switch. |
| Ship the class cache that a checkout records | No | It adds 42 MB, and holds only for the same order of jars, which `lib/cli/*` leaves to the file system. The runtime has the JDK's own smaller one. The difference in start time was not measured. |
| Test the tutorials after Maven, or inside it | Inside | There they run beside the other scenarios. That is why `bin/package` has `--no-build`: a second Maven would overwrite the jars under the running tests. |

**What following the tutorials showed.** They were run from the archive as an ordinary user, in a path with spaces, on a machine with a load of about 280 on 32 cores.

- The extraction's first call got 503 `safe_to_retry` from a monolith that had only just started. `curl --retry` would hide that, but it also repeats a 504,
  which may book the leave twice. The tutorial repeats only a 503.
- The example's two programs could only be started after a Maven build, with a class path put together by hand. `examples/quillmark/run` now starts them.
- The examples had no rows, so every step succeeded on nothing. `seed.sql` gives them some.
- A successful `cutover` prints blockers, which are contract's. At first only the tutorial said so, and now the command does.
- No tutorial led to the console, because `up --output json` does not print its address. The first one now does.

**The units and the dashboard.** systemd could not run where this was written. The units pass `systemd-analyze verify`, and their `ExecStart` lines ran as an ordinary user with
the example's environment, nine nodes on three loopback addresses under TLS, through a split's cutover. So their sandbox settings are untried. Grafana could not be installed there
either: each panel's query has data in a real Prometheus (`MonitoringIT`), but nobody has seen the panels drawn.
