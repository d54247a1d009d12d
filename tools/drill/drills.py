"""Each drill provokes some alerts, and then takes the steps that docs/runbook.md gives for them."""

import shutil
import subprocess
from collections.abc import Callable

from .processes import Failure, wait_for
from .stage import NODES, Stage

DOWN = (1,)
EITHER = (0, 1)
# For what comes by itself: a store fills, a count ages, or the lab reaches its next fault.
SLOW_S = 150


def nodes(stage: Stage) -> None:
    stage.install()
    p99 = "histogram_quantile(0.99, sum by (le) (rate(twinlane_tick_to_order_seconds_bucket[1m]))) > 0"
    wait_for("a latency", lambda: bool(stage.prometheus.query(p99)))
    stage.run("alerts", "No alerts")

    stage.kill("witness")
    stage.expect("NodeUnreachable", "witness")
    stage.expect("SiteCannotBeLost", "north")
    stage.run("alerts", "witness is unreachable", DOWN)
    stage.run("maintenance begin north.log", "witness", DOWN)
    stage.run(f"doctor --cluster {stage.files('witness')} witness", "certificate", EITHER)
    stage.start("witness")
    stage.await_calm()

    stage.kill("south.worker1")
    stage.expect("StandbyMissing", "south.worker1")
    stage.kill("north.worker1")
    stage.expect("StrategyNotTrading", "worker 1")
    stage.run("events", "probe stopped trading on north.worker1: the holder's lease ran out")
    stage.start("south.worker1")
    stage.expect_cleared("StrategyNotTrading")
    stage.start("north.worker1")
    stage.expect("IntentsCancelledUnsent", "probe")
    stage.run("events", "may trade on south.worker1 after")
    stage.run("export --outcome cancelled-unsent --strategy probe", "probe")
    stage.run("positions", "probe")
    stage.await_calm()


def maintenance(stage: Stage) -> None:
    stage.install()
    stage.run("maintenance begin south.log")
    stage.expect("NodeInMaintenance", "south.log")
    stage.run("actions", "maintenance")
    stage.run("maintenance end south.log")
    stage.await_calm()

    stage.kill("north.desk", "south.desk")
    stage.expect("NoDeskAnswers")
    stage.expect("DeskDown")
    stage.run("alerts", "No alerts")
    stage.run("status", "READY: 1 of 1")
    stage.start("north.desk")
    stage.expect_cleared("NoDeskAnswers")
    stage.start("south.desk")
    stage.await_calm()


def recovery(stage: Stage) -> None:
    stage.install()
    stage.kill("witness")
    stage.power_off("north.log")
    stage.expect("LaneWithoutLeader", "lane 0")
    stage.run("status", "no leader", DOWN)
    stage.start("north.log")
    stage.expect("MemberNeedsVouching", "north.log")
    stage.run("vouch north.log")
    stage.expect_cleared("MemberNeedsVouching", "LaneWithoutLeader")
    stage.start("witness")
    stage.await_calm()
    stage.expect_recorded("vouched")

    stage.kill("witness", "north.log")
    shutil.rmtree(stage.place("north.log", "data"))
    stage.start("north.log")
    stage.expect("MemberRecovering", "north.log")
    stage.run("status", "waiting to hear from witness", DOWN)
    stage.start("witness")
    stage.await_calm()

    stage.kill("south.log", "north.log")
    oldest = min(stage.place("north.log", "data").glob("lane0/*.log1"))
    with open(oldest, "r+b") as segment:
        segment.seek(20_000)
        segment.write(b"damage")
    stage.start("north.log")
    stage.expect("LogDamaged", "north.log")
    stage.start("south.log")
    stage.await_calm()
    stage.run("events --limit 200", "damaged")


def witness(stage: Stage) -> None:
    stage.install('witness_quota = "12MB"')
    stage.kill("north.log")
    stage.expect("WitnessFilling", "witness", SLOW_S)
    stage.run("alerts", "at this pace it is full in", DOWN)
    stage.say(f"FORECAST {stage.prometheus.query('min(twinlane_witness_time_until_full_seconds)')[0]['value'][1]} s")
    stage.expect("WitnessFull", "witness", SLOW_S)
    stage.run("site-gone north")
    stage.expect("SiteDeclaredGone", "north")
    stage.expect_cleared("WitnessFull", "WitnessFilling", "StrategyNotTrading")
    stage.run("status", "1 of 1 known strategies trading", DOWN)
    stage.start("north.log")
    stage.await_calm()
    stage.expect_recorded("site-gone")


def strategies(stage: Stage) -> None:
    stage.install()
    stage.build("thrower", 'if (count == 2000) throw new IllegalStateException("oops");')
    stage.deploy("thrower", "thrower")
    stage.expect("StrategyFaulted", "thrower")
    stage.run("show thrower", "oops", EITHER)
    stage.run("pause thrower --cancel-orders", "no open orders", EITHER)
    stage.run(f"upgrade thrower --jar {stage.directory}/sound.jar")
    stage.run("resume thrower")
    stage.run("events", "(PAUSE) by")
    stage.await_calm()

    stage.run("halt probe --reason drill")
    stage.expect("StrategyHalted", "probe")
    stage.run("alerts", "drill", DOWN)
    stage.run("lift probe")
    stage.await_calm()

    stage.run("set probe --max-quantity 5")
    stage.expect("RiskDenials", "probe")
    stage.run("show probe", "QUANTITY")
    stage.run("set probe --runaway-denials 2")
    stage.expect("StrategyRunaway", "probe")
    stage.run("show probe", "QUANTITY", EITHER)
    stage.run("orders probe")
    stage.run("set probe --max-quantity 100")
    stage.run("resume probe")
    stage.expect_cleared("StrategyRunaway")
    stage.await_calm()
    stage.expect_cleared("RiskDenials", effect_s=SLOW_S)


def mismatch(stage: Stage) -> None:
    stage.install()
    # Whether two boxes of 1000 are one object depends on an option of the JVM.
    stage.kill("south.worker1")
    stage.start("south.worker1", java_options="-XX:AutoBoxCacheMax=2000")
    stage.build("boxer", "spare.set(Integer.valueOf(1000) == Integer.valueOf(1000) ? 1 : 2);")
    stage.deploy("boxer", "boxer")
    stage.expect("HashMismatch", "boxer")
    stage.expect("StrategySuspended", "boxer")
    stage.run("events", "its replicas differed at position")
    stage.run("alerts", "it is not deterministic", DOWN)
    stage.run("halt boxer --cancel-orders")
    stage.kill("south.worker1")
    stage.start("south.worker1")
    stage.run("rebuild boxer")
    stage.run("lift boxer")
    stage.await_calm()


def exchange(stage: Stage) -> None:
    stage.install()
    stage.kill("exchange")
    stage.expect("ExchangeUnheard", "north.log")
    stage.run(f"doctor --cluster {stage.files('north.log')} north.log", "exchange", EITHER)
    stage.start("exchange")
    stage.await_calm()

    stage.kill("exchange")
    for kind in ("data", "archive"):
        shutil.rmtree(stage.place("exchange", kind))
    stage.start("exchange")
    stage.expect("LaneHalted", "lane 0")
    stage.run("halt --all --cancel-orders", "", EITHER)
    stage.run("positions", "probe", EITHER)
    stage.run(f"export --partial --out {stage.directory}/orders.csv", "INCOMPLETE", DOWN)
    if not (stage.directory / "orders.csv").exists():
        raise Failure("the orders of a halted lane were not saved")
    stage.kill("prometheus", *NODES)
    stage.remove_scratch()
    for name in ("prod", "data", "archive", "prometheus", "sound"):
        (stage.directory / name).rename(stage.directory / f"old-{name}")
    stage.install()
    stage.run("set-positions probe 0=100@50")


def certificate(stage: Stage) -> None:
    stage.install()
    stage.kill("south.worker1")
    own = stage.files("south.worker1") / "certificates/south.worker1.crt"
    authority = stage.cluster / "certificates/ca"
    public = stage.directory / "public.pem"
    public.write_bytes(subprocess.check_output(["openssl", "x509", "-in", own, "-noout", "-pubkey"]))
    sign = ["-CA", f"{authority}.crt", "-CAkey", f"{authority}.key", "-days", "10", "-out", str(own)]
    subprocess.run(["openssl", "x509", "-new", "-subj", "/CN=south.worker1", "-force_pubkey", public, *sign], check=True)
    stage.start("south.worker1")
    stage.expect("CertificateExpiring", "south.worker1")
    stage.expect_cleared("StandbyMissing", "NodeUnreachable")
    stage.run("maintenance begin south.worker1")
    stage.run(f"cluster configure {stage.directory}/cluster.toml --renew south.worker1")
    stage.kill("south.worker1")
    stage.start("south.worker1")
    stage.run("maintenance end south.worker1")
    stage.await_calm()


def disk(stage: Stage) -> None:
    """It mounts a small file system, so it needs root."""
    small = stage.directory / "small"
    small.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "drill", small]).returncode != 0:
        raise Failure("cannot mount a small file system")
    try:
        stage.install(f'[nodes."south.worker1"]\ndata = "{small}/south.worker1"')
        (small / "filler").write_bytes(bytes(shutil.disk_usage(small).free - (9 << 20)))
        stage.expect("DiskLow", "south.worker1")
        (small / "filler").unlink()
        stage.await_calm()
    finally:
        subprocess.run(["umount", "--lazy", small], check=True)


def links(stage: Stage) -> None:
    stage.open_lab()
    stage.expect("LinkDown", "north.log to witness", SLOW_S)
    stage.run("alerts", "out of touch", DOWN)
    stage.expect("SitesSplit", "witness", SLOW_S)
    stage.run("status", "2 of 2 known strategies trading", DOWN)
    stage.run("events", "is chosen to lead all lanes")
    stage.await_calm()

    stage.expect("DiskStalled", "south.log", SLOW_S)
    stage.run("maintenance begin south.log")
    stage.expect_cleared("DiskStalled")
    stage.run("maintenance end south.log")
    stage.await_calm()

    stage.expect("StandbyLagging", "south.worker2", SLOW_S)
    stage.run("placement")
    stage.run("drain 2")
    stage.await_calm()


DRILLS: dict[str, Callable[[Stage], None]] = {
    drill.__name__: drill
    for drill in (nodes, maintenance, recovery, witness, strategies, mismatch, exchange, certificate, disk, links)
}
