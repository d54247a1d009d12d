package dev.twinlane.gateway.session;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** One connection's messages as the audit trail shows them. A request is kept for its answer. */
final class Transcript {
  private static final int MOST_KEPT = 10_000;
  private static final char SEPARATOR = 1;

  private final Optional<String> password;
  private final Map<String, Sent> sent = new LinkedHashMap<>();

  private record Sent(String id, long number, byte[] message) {}

  Transcript(Optional<String> password) {
    this.password = password;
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
   * Makes it safe for a line of a log. A venue may quote our Logon, so the password is taken out.
   */
  String text(String raw) {
    char[] text = password.map(secret -> raw.replace(secret, "***")).orElse(raw).toCharArray();
    for (int i = 0; i < text.length; i++) {
      text[i] = text[i] == SEPARATOR ? '|' : Character.isISOControl(text[i]) ? ' ' : text[i];
    }
    return new String(text);
  }
}
