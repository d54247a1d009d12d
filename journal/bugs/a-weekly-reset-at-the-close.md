# A weekly reset at the close stopped the login

Currency venues reset their numbers on Friday at 17:00 in New York, which is also their close. An order login leaves 10 s
before a reset, and the gateway cancels orders only at the close. So the orders were never cancelled, and the login
stopped after the reset. `configure` checked the time only for a daily reset. It also let a daily reset one second after
the close pass, which fails in the same way.

`configure` now checks each reset of the week against each session, and wants 20 s between a close and a reset: the 10 s
of the margin, and as long for the cancels. The error says to move `close` forward.

The gateway could instead have closed the market 20 s early by itself. Strategies read the calendar's hours, and would
then see a close that the operator never wrote. A refusal costs one edit, and hides nothing.

A cluster that has such a calendar already keeps it until `configure` is run again.
