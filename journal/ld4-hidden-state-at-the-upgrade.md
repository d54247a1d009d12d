# LD4: a strategy with a hidden counter does not load after the upgrade (open)

A lead of the tester of the operator's tools, shown on real processes. A jar that 0.2.0 admitted keeps a counter where no snapshot sees it.

A plain restart suspends it under 0.2.0 too, but its books still show. After the upgrade no replica loads. Its positions are not listed, and `rebuild`, `upgrade` and `retire` all fail.

**Not tried.** The cause was not traced, and there is no test. The changelog's first upgrade step has each jar checked and mended beforehand; that path was not run with this jar.
