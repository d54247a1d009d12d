# The start of a command

`twinlane halt` took 0.45 s, of which the desk's answer is under 0.1 s. The rest is a JVM that reads and verifies the classes of picocli, Jackson and the HTTP client. Loading them on three threads had gained little.

| Option | Result |
|---|---|
| A dynamic archive, written as a command exits | Not tried: Java 17 leaves out classes as old as picocli's. |
| An archive in the release | Not tried: it suits only the very Java that made it. |
| **A static archive, made by the first command that can write beside the jars** | Chosen. |

On a machine at a load of over 100, three halts took 1.17, 1.03 and 1.15 s of CPU time without it, and 0.52, 0.60 and 0.73 with it, in turn. Making it took 3.2 s of CPU time, once. A halt never makes it.
The aim of a fifth is missed. The HTTP API stays the quickest kill switch.

The first form trusted the file. A test cut it short, as a power cut or a broken copy would, and every command then crashed, the halt too. Now the file is synced before it gets its name, its size is compared, and the JVM checks its sums.
