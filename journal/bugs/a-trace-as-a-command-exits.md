# A command printed a stack trace as it exited

**Found by** the audit's `operated-2`, once. A halt succeeded, and then printed an `ExceptionInInitializerError`.

**Cause.** A background thread first loaded JNA while the JVM was shutting down, which JNA cannot do.

**Fix.** That thread then goes on without setting its affinity. It costs nothing.

**Test.** Only the audit. No test provokes the race.
