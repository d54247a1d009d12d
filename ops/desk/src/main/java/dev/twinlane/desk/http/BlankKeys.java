package dev.twinlane.desk.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/**
 * The keys of an action that are given without a value, as by a script whose variable is unset. A
 * key that is left out often means all, or no dry run, so a blank must not pass for one.
 */
public final class BlankKeys {
  /** Null says no more for these than to change nothing. An exported fleet has some. */
  private static final Set<String> MAY_BE_NULL =
      Set.of("target", "edit", "positions", "data", "origin", "timeoutSeconds");

  private BlankKeys() {}

  /** Returns a record as a body, without the keys that it leaves blank. */
  public static JsonNode leaveOut(Object action) {
    JsonNode body = Json.tree(action);
    body.properties().removeIf(BlankKeys::isBlank);
    return body;
  }

  /** Throws {@link BadInputException} at the first, however deep it lies. */
  static void refuse(byte[] body) throws IOException {
    try (JsonParser parser = JsonTokens.of(body)) {
      for (JsonToken last = null, token; (token = parser.nextToken()) != null; last = token) {
        String key = parser.currentName();
        boolean isNull = last == JsonToken.FIELD_NAME && token == JsonToken.VALUE_NULL;
        boolean isEmpty = last == JsonToken.START_ARRAY && token == JsonToken.END_ARRAY;
        if (isNull ? !MAY_BE_NULL.contains(key) : (isEmpty && "seen".equals(key))) {
          throw new BadInputException(
              "%s is %s; give it a value, or leave the key out"
                  .formatted(key, isNull ? "null" : "empty"));
        }
      }
    }
  }

  private static boolean isBlank(Map.Entry<String, JsonNode> field) {
    JsonNode value = field.getValue();
    return value.isNull() || (field.getKey().equals("seen") && value.isArray() && value.isEmpty());
  }
}
