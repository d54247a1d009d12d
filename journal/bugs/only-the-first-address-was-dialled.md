# Only the first address of a venue's name was dialled

With two addresses for the venue's name and nothing listening at the first, a login was still down after 75 s.

The socket layer could have tried each address until one accepts. But a backup gateway may accept the socket and refuse
the Logon, and only the session knows that. So a login's `Route` counts the attempts that got no session, and that count
picks both the configured address and the address of its name. A site stays with an address that works, and goes back to
the first after it has logged out.

The addresses keep the resolver's order. Sorting them would guard against a name server that rotates its answers in step
with the attempts. But the JVM keeps an answer for 30 s, which is many attempts, and the order may state a preference.

Each address has an error of its own, so an alarm for each change of error would have come every 0.4 s. Each error is now
told once until the login is open again.
