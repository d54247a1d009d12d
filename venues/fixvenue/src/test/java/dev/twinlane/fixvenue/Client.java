package dev.twinlane.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** One connection to the venue. Messages are written with spaces between their fields. */
final class Client implements AutoCloseable {
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss");

  private final Socket socket;
  private final String login;
  int next = 1;
  String version = "FIX.4.4";

  /** Only connects. */
  Client(int port, String login) throws IOException {
    this.login = login;
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
  }

  /** Logs on with the given number, and waits for the answer. */
  Client(int port, String login, int number) throws IOException {
    this(port, login);
    next = number;
    send("A", "98=0 108=30");
    await(" 35=A ");
  }

  /** {@code NOW} in the fields stands for the time. */
  void send(String type, String fields) throws IOException {
    String body =
        "35=%s 49=%s 56=VENUE 34=%d 52=NOW %s "
            .formatted(type, login, next++, fields)
            .replace("NOW", TIME.format(LocalDateTime.now(ZoneOffset.UTC)));
    String text = ("8=" + version + " 9=" + body.length() + " " + body).replace(' ', '\1');
    String whole = text + "10=%03d\1".formatted(text.chars().sum() % 256);
    write(whole);
  }

  void write(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  /** Returns the next message that holds a text. */
  String await(String part) throws IOException {
    StringBuilder message = new StringBuilder();
    while (true) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        throw new EOFException("no message held" + part);
      }
      message.append(next == 1 ? ' ' : (char) next);
      if (next == 1 && message.indexOf(" 10=") >= 0) {
        if (message.indexOf(part) >= 0) {
          return message.toString();
        }
        message.setLength(0);
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
