package dev.twinlane.evidence;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes {@code run.json}, and writes {@code report.json}. */
public final class Json {
  public static final String RUN = "run.json";
  static final String REPORT = "report.json";

  private static final int VERSION = 2;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  record RunFile(int version, Conditions run) {}

  private Json() {}

  static void writeRun(Path directory, Conditions conditions) throws IOException {
    write(directory.resolve(RUN), new RunFile(VERSION, conditions));
  }

  static Conditions readRun(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(RUN))) {
      throw new BadInputException(RUN + " is missing");
    }
    try {
      JsonNode file = MAPPER.readTree(directory.resolve(RUN).toFile());
      int version = file.path("version").asInt();
      if (version == 1 && file.get("run") instanceof ObjectNode run) {
        run.put("failure_timeout_ns", 0).put("report_delay_ns", 0);
      } else if (version != VERSION) {
        throw new BadInputException(RUN + " is not of version 1 or " + VERSION);
      }
      if (file.get("run") instanceof ObjectNode run && !run.has("fix")) {
        run.put("fix", false);
      }
      if (file.at("/run/log_nodes") instanceof ObjectNode nodes && !nodes.has("added")) {
        nodes.putArray("added");
      }
      return MAPPER.treeToValue(file, RunFile.class).run();
    } catch (JacksonException e) {
      throw new BadInputException(RUN + ": " + e.getOriginalMessage().replace('\n', ' '));
    }
  }

  static void write(Path file, Object value) throws IOException {
    Files.writeString(file, MAPPER.writeValueAsString(value) + "\n");
  }
}
