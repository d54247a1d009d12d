# Prometheus rules for Twinlane. The desks decide when an alert is raised, and these rules pass it on,
# once for both desks. Its value is the time at which it began. docs/monitoring.md has the rest.
groups:
  - name: twinlane-desks
    rules:
      - alert: NoDeskAnswers
        expr: absent(up{job="twinlane"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No other alert can fire. Run twinlane status, and start a desk."
          runbook: docs/runbook.md#nodeskanswers
      - alert: DeskDown
        expr: up{job="twinlane"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}: Start the desk, or mend Prometheus's credentials."
          runbook: docs/runbook.md#deskdown

  - name: twinlane
    rules:
      - alert: LaneWithoutLeader
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LaneWithoutLeader"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Bring back a log node or the witness."
          runbook: docs/runbook.md#lanewithoutleader
      - alert: LaneHalted
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LaneHalted"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: History is lost: cancel and reconcile at the venue."
          runbook: docs/runbook.md#lanehalted
      - alert: MemberNeedsVouching
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="MemberNeedsVouching"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Bring back the silent member, or vouch for a disk that is current."
          runbook: docs/runbook.md#memberneedsvouching
      - alert: WitnessFull
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="WitnessFull"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Bring back the missing site, or declare it gone."
          runbook: docs/runbook.md#witnessfull
      - alert: StrategyNotTrading
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategyNotTrading"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Mend the part that the text names."
          runbook: docs/runbook.md#strategynottrading
      - alert: StrategySuspended
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategySuspended"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Make sure that both replicas run, then rebuild it."
          runbook: docs/runbook.md#strategysuspended
      - alert: StrategyFaulted
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategyFaulted"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Cancel its orders, then upgrade it to a corrected jar."
          runbook: docs/runbook.md#strategyfaulted
      - alert: StrategyRunaway
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategyRunaway"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Find out why it broke its limits, then resume it."
          runbook: docs/runbook.md#strategyrunaway
      - alert: GroupStopped
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="GroupStopped"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Check its positions, and decide whether to resume it."
          runbook: docs/runbook.md#groupstopped
      - alert: GroupUnjudged
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="GroupUnjudged"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Bring back the lane or strategy that the text names."
          runbook: docs/runbook.md#groupunjudged
      - alert: LoginStopped
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LoginStopped"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Restart the login, then reconcile with the venue."
          runbook: docs/runbook.md#loginstopped
      - alert: OrderUnanswered
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="OrderUnanswered"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Ask the venue what became of it, then settle it."
          runbook: docs/runbook.md#orderunanswered
      - alert: OrdersNotCancelled
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="OrdersNotCancelled"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Ask the venue to cancel them."
          runbook: docs/runbook.md#ordersnotcancelled
      - alert: SiteLost
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="SiteLost"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Check that the other site trades, then bring this one back."
          runbook: docs/runbook.md#sitelost
      - alert: SiteCannotBeLost
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="SiteCannotBeLost"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Start no maintenance, and mend what the text names."
          runbook: docs/runbook.md#sitecannotbelost
      - alert: DiskFull
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="DiskFull"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Free space on its data disk, or mend what holds the log."
          runbook: docs/runbook.md#diskfull
      - alert: LogIrreplaceable
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LogIrreplaceable"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Mend or retire the strategies, or enlarge the archive."
          runbook: docs/runbook.md#logirreplaceable
      - alert: NodeUnreachable
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="NodeUnreachable"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Read its last output, and start it again."
          runbook: docs/runbook.md#nodeunreachable
      - alert: LoginsAtOneSite
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LoginsAtOneSite"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Let its orders end, or restart a login."
          runbook: docs/runbook.md#loginsatonesite
      - alert: DropCopyDiffers
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="DropCopyDiffers"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Ask the broker about the fill that the text names."
          runbook: docs/runbook.md#dropcopydiffers
      - alert: DeskSilent
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="DeskSilent"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Start the desk, so that its site can be halted in a split."
          runbook: docs/runbook.md#desksilent
      - alert: PartSlow
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="PartSlow"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Mend the disk, link or machine that the text names."
          runbook: docs/runbook.md#partslow
      - alert: StrategyNotStarted
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategyNotStarted"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Let it load, or start one of its two workers."
          runbook: docs/runbook.md#strategynotstarted
      - alert: LinkDown
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LinkDown"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Mend the network between the two."
          runbook: docs/runbook.md#linkdown
      - alert: SitesSplit
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="SitesSplit"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Mend the link between the sites, and leave the witness alone."
          runbook: docs/runbook.md#sitessplit
      - alert: ExchangeUnheard
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="ExchangeUnheard"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Check the exchange, and the way to it from that site."
          runbook: docs/runbook.md#exchangeunheard
      - alert: LoginDown
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LoginDown"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Check the venue, and the way to it from both sites."
          runbook: docs/runbook.md#logindown
      - alert: FeedLineSilent
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="FeedLineSilent"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Check the way from the feed to that site."
          runbook: docs/runbook.md#feedlinesilent
      - alert: FeedBehind
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="FeedBehind"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Check the re-request server, and the link between the sites."
          runbook: docs/runbook.md#feedbehind
      - alert: FeedTimeWrong
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="FeedTimeWrong"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: Check the feed's zone, and the log nodes' clocks."
          runbook: docs/runbook.md#feedtimewrong
      - alert: FeedBooksPartial
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="FeedBooksPartial"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Decide whether strategies may trade on such quotes."
          runbook: docs/runbook.md#feedbookspartial
      - alert: ReportsUnlogged
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="ReportsUnlogged"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Mend the lane that has no leader, is halted or is behind."
          runbook: docs/runbook.md#reportsunlogged
      - alert: CalendarEnding
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="CalendarEnding"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: List the coming holidays, and move the last date."
          runbook: docs/runbook.md#calendarending
      - alert: MemberRecovering
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="MemberRecovering"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Let it catch up, and stop no other member."
          runbook: docs/runbook.md#memberrecovering
      - alert: LogDamaged
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LogDamaged"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Let it fetch a sound copy, then replace the disk."
          runbook: docs/runbook.md#logdamaged
      - alert: DiskStalled
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="DiskStalled"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Put the node in maintenance, and check its disk."
          runbook: docs/runbook.md#diskstalled
      - alert: DiskLow
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="DiskLow"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Free space before the disk is full."
          runbook: docs/runbook.md#disklow
      - alert: ArchiveFilling
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="ArchiveFilling"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Enlarge the archive, or set a limit that it can hold."
          runbook: docs/runbook.md#archivefilling
      - alert: ArchiveFull
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="ArchiveFull"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Enlarge or mend the archive: history is being lost."
          runbook: docs/runbook.md#archivefull
      - alert: LogHeld
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="LogHeld"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Bring back or drain the worker, or mend the strategy, in time."
          runbook: docs/runbook.md#logheld
      - alert: FileMissing
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="FileMissing"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Let it fetch the file, and replace no other log machine."
          runbook: docs/runbook.md#filemissing
      - alert: WitnessFilling
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="WitnessFilling"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Bring back the missing site, or declare it gone in time."
          runbook: docs/runbook.md#witnessfilling
      - alert: SiteDeclaredGone
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="SiteDeclaredGone"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Start that site's log node as soon as you can."
          runbook: docs/runbook.md#sitedeclaredgone
      - alert: StrategyOverloaded
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategyOverloaded"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Give it fewer symbols or quicker code, or split it."
          runbook: docs/runbook.md#strategyoverloaded
      - alert: TicksSkipped
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="TicksSkipped"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Give its workers more cores, or move strategies off them."
          runbook: docs/runbook.md#ticksskipped
      - alert: StandbyMissing
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StandbyMissing"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Start what is down, or let the worker finish loading."
          runbook: docs/runbook.md#standbymissing
      - alert: StandbyLagging
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StandbyLagging"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Find what slows the worker, or move strategies off it."
          runbook: docs/runbook.md#standbylagging
      - alert: HashMismatch
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="HashMismatch"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Check that it trades again, then look for the cause."
          runbook: docs/runbook.md#hashmismatch
      - alert: StrategyHalted
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="StrategyHalted"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Ask whoever halted it before you lift the halt."
          runbook: docs/runbook.md#strategyhalted
      - alert: SiteStepsIn
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="SiteStepsIn"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Bring back the twin, or halt the strategies."
          runbook: docs/runbook.md#sitestepsin
      - alert: RiskDenials
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="RiskDenials"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Decide whether the strategy or its limit is wrong."
          runbook: docs/runbook.md#riskdenials
      - alert: IntentsCancelledUnsent
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="IntentsCancelledUnsent"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Find the pause in the timeline."
          runbook: docs/runbook.md#intentscancelledunsent
      - alert: CertificateExpiring
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="CertificateExpiring"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: Renew it with cluster configure --renew."
          runbook: docs/runbook.md#certificateexpiring
      - alert: NodeInMaintenance
        expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="NodeInMaintenance"})
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.subject }}: End the maintenance when the work is done."
          runbook: docs/runbook.md#nodeinmaintenance
