package dev.twinlane.desk.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;

/** Looks through a JSON body without building its objects, which can be 30 times its size. */
final class JsonTokens {
  /** No sound request of a route's full size is denser. */
  private static final int BYTES_A_TOKEN = 4;

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private JsonTokens() {}

  static JsonParser of(byte[] body) throws IOException {
    return JSON.createParser(body);
  }

  /**
   * Returns how many a body has. Throws a {@link Refusal} at too many, or if a large body is
   * malformed. A small one is left to its route, which records the attempt.
   */
  static long count(byte[] body, Route route) {
    long most = route.maxBodyBytes() / BYTES_A_TOKEN;
    long count = 0;
    try (JsonParser parser = of(body)) {
      while (parser.nextToken() != null) {
        if (++count > most) {
          throw new Refusal(
              400, "this request may have at most " + most + " keys, values and brackets");
        }
      }
    } catch (IOException e) {
      if (body.length > Route.MAX_JSON_BYTES) {
        throw new Refusal(
            400,
            "bad JSON: "
                + (e instanceof JsonProcessingException bad
                    ? bad.getOriginalMessage()
                    : e.getMessage()));
      }
    }
    return count;
  }
}
