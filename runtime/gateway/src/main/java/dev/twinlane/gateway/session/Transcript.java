package dev.twinlane.gateway.session;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One connection's messages as the audit trail shows them. A request is kept for its answer. */
final class Transcript {
  private static final int MOST_KEPT = 10_000;
  private static final char SEPARATOR = 1;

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

  String text(byte[] message) {
    return text(new String(message, StandardCharsets.ISO_8859_1));
  }

  /**
   * Makes it safe for a line of a log. A venue may quote our Logon, so the passwords are taken out.
   */
  String text(String raw) {
    char[] text = without(secrets, raw).toCharArray();
    for (int i = 0; i < text.length; i++) {
      text[i] = text[i] == SEPARATOR ? '|' : Character.isISOControl(text[i]) ? ' ' : text[i];
    }
    return new String(text);
  }
}
