# The desk's HTTP server is Jetty, and it drops the oldest silent client

## Problem

520 connections that sent nothing shut out `/api/halt` for 12 to 22 s, with no credentials needed. On JDK 25, requests that reset their connection were
never taken off the server's count. The JDK's server gives a connection a thread while it reads, and takes its limits from system properties.

## Options

| Option | Why not, or why |
|---|---|
| Raise the JDK server's limit | It moves the number, and each silent client still holds a thread. |
| A second port for halts | Silent clients can fill that one too, and every client must learn of it. |
| Netty's HTTP codec | Netty is there already, but streaming with back-pressure, cookies, idle timeouts and malformed requests would all be our code. |
| **Jetty's core handler, without servlets** | It has all of those. It costs six jars, SLF4J's two among them. |

Only Jetty was built. A better server is not enough, since any limit that refuses the *newest* connection can be filled. So there are three rules:

- Of the connections that have not brought a whole request, the 1,025th closes the oldest. A halt's connection is the newest when it matters.
- Reads, exports, actions and halts each have their own threads. Before, 70 clients that did not read their exports took all the permits for reads, and `/metrics` with them.
- An answer is written without a thread. Of the large ones that wait for their clients, the 33rd drops the oldest, which bounds their memory.

With 520 silent clients, and with 70 that do not read, the halt and the metrics answered every probe over 22 s and 40 s, on JDK 17 and 25. `AccessTest` uses 1,200
silent clients and 800 resets.

## Signing in

A browser that has answered a Basic challenge sends the secret for ever, so it cannot sign out. The desk now challenges no browser.

| Where the page keeps its proof | Why not, or why |
|---|---|
| The secret, in the tab's storage | It needs no state at the desk, but a link to the other desk in a new tab asks again, in the middle of an incident. |
| A signed cookie | Signing out could not end it. |
| **A random token in a cookie, whose hash the desk keeps on disk** | It outlasts a restart, and ends at a sign-out or a revocation. |
