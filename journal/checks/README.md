# Checks

Each file reports one round of testing, by models that had written none of the code, or gives the verdicts on its leads. The oldest comes first.

- [Checking every promise on real processes](checking-the-promises.md)
- [Checking the second release](checking-the-second-release.md)
- [Checking the release with the FIX gateway](checking-the-fix-release.md)
- [Checking groups and the stream](checking-groups-and-the-stream.md)
- [Checking signals, manual control, the feed and several venues](checking-inputs-and-venues.md)
- [Following the manual as a newcomer](following-the-manual.md)
- [The check of an earlier build](checking-an-earlier-build.md)
- [Each promise's verdict](checking-every-promise.md)
- [Testing release 0.4.0, and its fixes](testing-0.4.0-and-its-fixes.md)
- [Checking market data against plain books](checking-market-data.md)
- [The gateway's leads](the-gateways-leads.md)
- [Testing the fixes of 0.5.0 again](testing-the-fixes-again.md)
- [The leads about market data, signals and backtests](leads-about-market-data.md)
- [Leads of the books and the desk](leads-of-the-books-and-the-desk.md)
- [The heavy storms, before and after K401's third cause](heavy-storms-again.md)
- [Testing the fixes a third time](testing-the-fixes-a-third-time.md)
- [Leads of the core](leads-of-the-core.md)
- [Testing the fixes a fourth time](testing-the-fixes-a-fourth-time.md)
- [A real firm's size, and the fixes of 0.6.0](size-and-the-fixes-of-0.6.0.md)
- [The faster gateway, the silent site and the new feeds](the-faster-gateway-and-feeds.md)
- [The core under load: finds at `cef51b42`](the-core-and-wrong-clocks.md)
- [Clients and connectors: finds at `cef51b42`](calendars-dialects-and-pollers.md)
- [The operator's tools at `cef51b42`](restores-exports-and-statements.md)
- [Market data: a test of the new fixes](testing-the-fixes-of-the-feeds.md)
- [Finds in the new fixes of the FIX gateway](testing-the-fixes-of-the-gateway.md)
- [Leads in the books and the operator's commands](reading-the-fixes-of-the-books.md)
- [The new fixes under load](the-fixes-under-load.md)
