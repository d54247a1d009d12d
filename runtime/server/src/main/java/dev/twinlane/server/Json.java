package dev.twinlane.server;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.InjectableValues;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.SessionRules;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Records as JSON: indented when written, and strictly checked when read. */
public final class Json {
  private static final String WHOLE_DISK = "whole disk";

  /** Names the value to inject for a list that a file may lack. */
  public static final String EMPTY_LIST = "empty list";

  private static final String USUAL_PRICING = "usual pricing";
  private static final String NO_LINEAGE = "no lineage";
  private static final String TOP_OF_BOOK = "top of book";
  private static final String USUAL_VERSION = "usual version";
  private static final String NO_LOGON_GAP = "no logon gap";
  private static final String KEEPS_ALL_NUMBERS = "keeps all numbers";
  private static final String OWN_PRICES = "own prices";
  private static final String PLAIN_FAILOVER = "plain failover";
  private static final String WHOLE_REPLACES = "whole replaces";
  private static final String NO_GATEWAY = "no gateway";
  private static final String NO_GLIMPSE = "no glimpse";
  private static final String NO_FEED_HANDLER = "no feed handler";
  private static final String NONE_VACANT = "none vacant";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .addModule(asText(ZoneId.class, ZoneId::of))
          .addModule(asText(LocalDate.class, LocalDate::parse))
          .addModule(asText(LocalTime.class, LocalTime::parse))
          .addMixIn(Settings.class, AddedSettings.class)
          .addMixIn(Topology.class, AddedTopology.class)
          .addMixIn(ClusterConfig.class, AddedConfig.class)
          .addMixIn(FeedSettings.Access.class, AddedAccess.class)
          .addMixIn(NamedFeed.class, AddedNamedFeed.class)
          .addMixIn(Instrument.class, AddedInstrument.class)
          .addMixIn(FixSettings.class, AddedFixSettings.class)
          .addMixIn(SessionRules.class, AddedSessionRules.class)
          .addMixIn(OrderSettings.class, AddedOrderSettings.class)
          .injectableValues(
              new InjectableValues.Std()
                  .addValue(WHOLE_DISK, Settings.WHOLE_DISK)
                  .addValue(NO_GATEWAY, false)
                  .addValue(TOP_OF_BOOK, false)
                  .addValue(USUAL_VERSION, FixVersion.FIX_4_4)
                  .addValue(NO_LOGON_GAP, 0L)
                  .addValue(KEEPS_ALL_NUMBERS, false)
                  .addValue(OWN_PRICES, "")
                  .addValue(PLAIN_FAILOVER, Failover.NONE)
                  .addValue(WHOLE_REPLACES, false)
                  .addValue(NO_GLIMPSE, FeedSettings.Glimpse.NONE)
                  .addValue(NO_FEED_HANDLER, false)
                  .addValue(NONE_VACANT, 0)
                  .addValue(USUAL_PRICING, Pricing.USUAL)
                  .addValue(NO_LINEAGE, Lineage.NONE)
                  .addValue(EMPTY_LIST, List.of()))
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private static final ObjectMapper MESSAGES =
      MAPPER
          .rebuild()
          .disable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withConfigOverride(String.class, Json::emptyIfAbsent)
          .withConfigOverride(List.class, Json::emptyIfAbsent)
          .build();

  /** What a file that an earlier release wrote may lack. */
  interface AddedSettings {
    @JacksonInject(value = WHOLE_DISK, useInput = OptBoolean.TRUE)
    long archiveLimitBytes();
  }

  /** Likewise. */
  interface AddedTopology {
    @JacksonInject(value = NO_GATEWAY, useInput = OptBoolean.TRUE)
    boolean hasGateway();

    @JacksonInject(value = NO_FEED_HANDLER, useInput = OptBoolean.TRUE)
    boolean hasFeed();

    @JacksonInject(value = EMPTY_LIST, useInput = OptBoolean.TRUE)
    List<Integer> addedLanes();

    @JacksonInject(value = EMPTY_LIST, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<NamedFeed> feeds();
  }

  /** Likewise. */
  interface AddedConfig {
    @JacksonInject(value = EMPTY_LIST, useInput = OptBoolean.TRUE)
    List<FixSettings> venues();

    @JacksonInject(value = EMPTY_LIST, useInput = OptBoolean.TRUE)
    List<FeedSettings> feeds();

    @JacksonInject(value = EMPTY_LIST, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<FeedOrigin> origins();
  }

  /** Likewise. */
  interface AddedAccess {
    @JacksonInject(value = NO_GLIMPSE, useInput = OptBoolean.TRUE)
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Usual.class)
    FeedSettings.Glimpse glimpse();
  }

  /** Likewise. */
  interface AddedNamedFeed {
    @JacksonInject(value = NONE_VACANT, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    int vacantBefore();
  }

  /** Likewise. A share is written as such a release would write it. */
  interface AddedInstrument {
    @JacksonInject(value = USUAL_PRICING, useInput = OptBoolean.TRUE)
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Usual.class)
    Pricing pricing();

    @JacksonInject(value = NO_LINEAGE, useInput = OptBoolean.TRUE)
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Usual.class)
    Lineage lineage();
  }

  /** Likewise. */
  interface AddedFixSettings {
    @JacksonInject(value = EMPTY_LIST, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<LoginSettings> ownSettings();
  }

  /** Likewise. */
  interface AddedSessionRules {
    @JacksonInject(value = TOP_OF_BOOK, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    boolean fullBook();

    @JacksonInject(value = USUAL_VERSION, useInput = OptBoolean.TRUE)
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Usual.class)
    FixVersion version();

    @JacksonInject(value = NO_LOGON_GAP, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long logonGapNs();

    @JacksonInject(value = KEEPS_ALL_NUMBERS, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    boolean forgetsSessionMessages();

    @JacksonInject(value = OWN_PRICES, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    String pricesFrom();

    @JacksonInject(value = PLAIN_FAILOVER, useInput = OptBoolean.TRUE)
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Usual.class)
    Failover failover();
  }

  /** Likewise. */
  interface AddedOrderSettings {
    @JacksonInject(value = WHOLE_REPLACES, useInput = OptBoolean.TRUE)
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    boolean replacesWhatRests();
  }

  /** Jackson leaves out the values that a filter claims to equal. */
  static final class Usual {
    @Override
    public boolean equals(Object value) {
      return Pricing.USUAL.equals(value)
          || Lineage.NONE.equals(value)
          || FeedSettings.Glimpse.NONE.equals(value)
          || Failover.NONE.equals(value)
          || value == FixVersion.FIX_4_4;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  private Json() {}

  private static <T> SimpleModule asText(Class<T> type, Function<String, T> parser) {
    return new SimpleModule()
        .addSerializer(type, ToStringSerializer.instance)
        .addDeserializer(
            type,
            new JsonDeserializer<T>() {
              @Override
              public T deserialize(JsonParser in, DeserializationContext context)
                  throws IOException {
                return parser.apply(in.getText());
              }
            });
  }

  private static void emptyIfAbsent(MutableConfigOverride type) {
    type.setSetterInfo(JsonSetter.Value.construct(Nulls.AS_EMPTY, Nulls.FAIL));
  }

  /** Does ahead of time the slow part of the first {@link #read} of a type. */
  public static void prepare(Class<?> type) {
    MAPPER.readerFor(type);
  }

  /** Returns a value on one line. */
  public static byte[] compact(Object value) throws IOException {
    return MAPPER.writer().without(SerializationFeature.INDENT_OUTPUT).writeValueAsBytes(value);
  }

  /** Writes a value as it goes, and leaves the stream open. One that fails is left unfinished. */
  public static void write(Object value, boolean indented, OutputStream out) throws IOException {
    ObjectWriter writer =
        MAPPER
            .writer()
            .withoutFeatures(
                JsonGenerator.Feature.AUTO_CLOSE_TARGET,
                JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
    (indented ? writer : writer.without(SerializationFeature.INDENT_OUTPUT)).writeValue(out, value);
    if (indented) {
      out.write('\n');
    }
  }

  /**
   * Reads a message, in which a missing key is empty, 0 or false. Throws {@link BadInputException}.
   */
  public static <T> T parse(byte[] message, Class<T> type) {
    try {
      T value = MESSAGES.readValue(message, type);
      if (value == null) {
        throw new BadInputException("the JSON holds nothing");
      }
      return value;
    } catch (IOException e) {
      throw new BadInputException(
          "bad JSON: " + (e instanceof JsonProcessingException bad ? cause(bad) : e.getMessage()));
    }
  }

  public static String write(Object value) throws IOException {
    return MAPPER.writeValueAsString(value) + "\n";
  }

  /** Reads a file, or throws {@link BadInputException} with the line and the cause. */
  public static <T> T read(Path file, Class<T> type) {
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

  /** Returns a value as it would be read back from a file. */
  public static JsonNode tree(Object value) {
    try {
      return MAPPER.readTree(compact(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a part of a file, or throws {@link BadInputException}. */
  public static <T> T read(JsonNode part, String name, Class<T> type) {
    try {
      return MAPPER.treeToValue(part, type);
    } catch (JsonProcessingException e) {
      throw new BadInputException(name + ": " + cause(e));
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
    String message =
        e.getOriginalMessage().replaceAll("\\p{Cntrl}+", " ").replaceFirst(": enable `.*", "");
    if (message.matches("Missing (required )?creator property.*")) {
      return "the key " + key + " is missing";
    }
    if (e instanceof MismatchedInputException wrong
        && wrong.getTargetType() != null
        && !wrong.getPath().isEmpty()
        && !wrong.getTargetType().isEnum()) {
      return (key.isEmpty() ? "an item of a list" : key)
          + " must be "
          + kind(wrong.getTargetType());
    }
    return e instanceof JsonMappingException && !key.isEmpty() ? key + ": " + message : message;
  }

  private static String kind(Class<?> type) {
    if (List.of(int.class, long.class, Integer.class, Long.class).contains(type)) {
      return "a whole number";
    } else if (type == double.class || Number.class.isAssignableFrom(type)) {
      return "a number";
    } else if (type == boolean.class || type == Boolean.class) {
      return "true or false";
    } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "a list";
    }
    return type.isRecord() || Map.class.isAssignableFrom(type) ? "an object" : "a single value";
  }
}
