# A publisher could end both desks

**Found by** a model testing sizes and stress.

**How it showed.** Thirty requests of under 1 MiB, each with 130,000 tiny signals, reached a desk together. It stopped, out of memory, and so did its twin. The HTTP kill switch got no answer.

**Cause.** The desk bounded the bytes of the bodies that it held, and assumed that a body grows 16 times. A list of small objects grows 30 times, and the room was a sixteenth of the whole heap. The `risk` role could do the same with one fleet of 8 MiB, which was parsed twice and escaped for the record of actions before anything was checked.

**Fix.** A JSON body is first counted, without building anything. It is refused if it is denser than any sound request, and otherwise waits for room for its tokens. Blank keys are found in a stream, not in a tree. Signing in, which writes to the disk, no longer runs on the threads that admit halts. See [the design](../sharing-a-desk.md).

**Test.** `OverloadTest`, against a desk process with its real cap on memory.

**Cost.** One more pass over each JSON body.
