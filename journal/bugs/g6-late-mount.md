# G6: a late mount left the node down

Found by a review, by reading. If the archive could not be mounted at boot, the node stayed inactive after the mount came back.

**Cause.** `RequiresMountsFor` fails the start job, and `Restart=always` covers only a process that ran.

**Fix.** `OnFailure` starts `twinlane-retry@`, which asks for the node again every 5 s. Stopping the node stops it too.

**Test.** `release/late-mount` has a private systemd start the shipped units over a mount that fails at first. With the former units the node never
starts.

**Cost.** One more unit to install.
