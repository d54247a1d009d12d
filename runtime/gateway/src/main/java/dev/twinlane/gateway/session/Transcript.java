package dev.twinlane.gateway.session;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One connection's messages as the audit trail shows them. A request is kept for its answer. */
final class Transcript {
  private static final int MOST_KEPT = 10_000;
  private static final char SEPARATOR = 1;

  /** How each character of Latin-1 is shown. */
  private static final byte[] SHOWN = new byte[256];

  static {
    for (char raw = 0; raw < SHOWN.length; raw++) {
      SHOWN[raw] = (byte) shown(raw);
    }
  }

  private final List<String> secrets;
  private final Map<String, Sent> sent = new LinkedHashMap<>();

  private record Sent(String id, long number, byte[] message) {}

  Transcript(List<String> secrets) {
    this.secrets = secrets;
  }

  static String without(List<String> secrets, String raw) {
    String text = raw;
    for (String secret : secrets) {
      text = text.replace(secret, "***");
    }
    return text;
  }

  void onSent(String id, long number, byte[] message) {
    sent.put(id, new Sent(id, number, message));
    if (sent.size() > MOST_KEPT) {
      sent.remove(sent.keySet().iterator().next());
    }
  }

  /**
   * Returns, once, the request with a sequence number, or if that is 0 with an ID; or else empty.
   */
  String takeSent(String id, long number) {
    Sent found =
        sent.remove(
            number == 0
                ? id
                : sent.values().stream()
                    .filter(one -> one.number == number)
                    .map(Sent::id)
                    .findAny()
                    .orElse(""));
    return found == null ? "" : text(found.message);
  }

  /** Like {@link #text(String)}. It writes over the message. */
  String text(byte[] message) {
    if (hasSecret(message)) {
      return text(new String(message, StandardCharsets.ISO_8859_1));
    }
    for (int i = 0; i < message.length; i++) {
      message[i] = SHOWN[message[i] & 0xff];
    }
    return new String(message, StandardCharsets.ISO_8859_1);
  }

  private boolean hasSecret(byte[] message) {
    if (secrets.isEmpty()) {
      return false;
    }
    String raw = new String(message, StandardCharsets.ISO_8859_1);
    return !without(secrets, raw).equals(raw);
  }

  /**
   * Makes it safe for a line of a log. A venue may quote our Logon, so the passwords are taken out.
   */
  String text(String raw) {
    if (raw.isEmpty()) {
      return raw;
    }
    char[] text = without(secrets, raw).toCharArray();
    for (int i = 0; i < text.length; i++) {
      text[i] = shown(text[i]);
    }
    return new String(text);
  }

  private static char shown(char raw) {
    return raw == SEPARATOR ? '|' : Character.isISOControl(raw) ? ' ' : raw;
  }
}
