package dev.twinlane.server;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Records as JSON: indented when written, and strictly checked when read. */
final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private Json() {}

  static String write(Object value) throws IOException {
    return MAPPER.writeValueAsString(value) + "\n";
  }

  /** Reads a file, or throws {@link BadInputException} with the line and the cause. */
  static <T> T read(Path file, Class<T> type) {
    try {
      T value = MAPPER.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw new BadInputException(file + ": it holds nothing");
      }
      return value;
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
      throw new BadInputException(file + ":" + line + ": " + cause(e));
    } catch (IOException e) {
      throw new BadInputException("cannot read " + file + ": " + Failures.reason(e));
    }
  }

  private static String cause(JsonProcessingException e) {
    String key = "";
    if (e instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      key =
          Objects.toString(mapping.getPath().get(mapping.getPath().size() - 1).getFieldName(), "");
    }
    if (e.getCause() instanceof BadInputException refused) {
      return Failures.reason(refused);
    } else if (e instanceof UnrecognizedPropertyException) {
      return "unknown key " + key;
    } else if (e instanceof ValueInstantiationException) {
      return "a value here is null or impossible";
    }
    String message = e.getOriginalMessage().replaceAll("\\p{Cntrl}+", " ");
    if (message.startsWith("Missing creator property")) {
      return "the key " + key + " is missing";
    }
    return e instanceof JsonMappingException && !key.isEmpty() ? key + ": " + message : message;
  }
}
