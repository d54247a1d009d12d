package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.SymbolTable;

/**
 * What a site's gateway and its handler of a venue's market data say to each other. They share a
 * process. Each message names the connection that it is about.
 */
@SuppressWarnings("ArrayRecordComponent")
sealed interface DataTalk {
  String SERVICE = "fix-data";
  Codec<DataTalk> CODEC = Codec.of(DataTalk.class);

  long connection();

  /** The handler is to open a socket, in place of any that it has. */
  @Tag(1)
  record Dial(long connection, String login, ByteStream.Target address) implements DataTalk {}

  @Tag(2)
  record Dialled(long connection) implements DataTalk {}

  /**
   * The log has given the connection its login.
   *
   * @param openNs when the day opened
   * @param late whether the day has had another connection
   */
  @Tag(3)
  record LogOn(long connection, byte[] logon, long openNs, boolean late) implements DataTalk {}

  /** The venue's first message, which the gateway judges as it does any login's. */
  @Tag(4)
  record Answered(long connection, byte[] message) implements DataTalk {}

  /** What operators have changed of the venues' symbols. */
  @Tag(5)
  record Listed(long connection, SymbolTable symbols) implements DataTalk {}

  /** The handler is to write a message of the session. */
  @Tag(6)
  record Say(long connection, Outgoing.Word word, String argument) implements DataTalk {}

  @Tag(7)
  record Heard(long connection, long sentNs) implements DataTalk {}

  /** Only the gateway knows the passwords, which it takes out of the text. */
  @Tag(8)
  record Alarm(long connection, String text) implements DataTalk {}

  /** {@code dayIsOver} says that the market has closed, so that no tick will be missed. */
  @Tag(9)
  record HangUp(long connection, boolean dayIsOver) implements DataTalk {}

  /** The socket has closed, or the handler has given the session up. */
  @Tag(10)
  record Ended(long connection, boolean refused, String problem) implements DataTalk {}
}
