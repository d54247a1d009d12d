# Whole nodes are I/O-free, not only their protocol cores

## Problem

Protocol cores must do without sockets, threads, clocks or disks, so that a simulator can run them. The
reports we read of real failures (a recovery request recorded as sent, a promotion that assumed replay had caught up, a
leader acting on expired authority after a stuck sync) are mostly not in the core. They are in the glue between the core
and its I/O.

## Options

| Option | For | Against |
|---|---|---|
| Cores return batches of effects, and each host has its own glue | The core is easy to read alone | The glue is written twice, and the production copy is never simulated |
| Each whole node is one `Agent` over an `Environment` | The simulator runs reconnects, credit windows, file formats and the admin path too | Seeds cost more, and every class must be cheap to construct |

Only the second was built, so there are no comparative numbers.

## Choice

The second. Disk work is ordinary blocking code inside a `Job`. The fake disk can cut the power between any two calls of
a job, so there is no asynchronous file API to get wrong.

Control messages use one reflective codec over Java records instead of generated flyweights. They number a few hundred
a second. Only ticks, reports, orders and batches have hand-written layouts.
