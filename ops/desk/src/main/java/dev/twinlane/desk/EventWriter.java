package dev.twinlane.desk;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.twinlane.admin.audit.Adjustment;
import dev.twinlane.admin.audit.OrderStream;
import dev.twinlane.admin.audit.Row;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.admin.audit.Table;
import dev.twinlane.server.Json;
import java.io.ByteArrayOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes server-sent events, each with one line of JSON. Nothing leaves before a flush. */
final class EventWriter implements Flushable {
  private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
  private final Map<Table, List<SerializedString>> keys = new EnumMap<>(Table.class);
  private final JsonGenerator json;
  private final OutputStream out;

  EventWriter(OutputStream out) throws IOException {
    this.out = out;
    json = new JsonFactory().createGenerator(pending).setRootValueSeparator(null);
    json.enable(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN);
    for (Table table : Table.values()) {
      keys.put(table, table.columns().stream().map(SerializedString::new).toList());
    }
  }

  /**
   * Returns what writes a stream's rows, each as an event that is named after its table.
   *
   * @param withSymbols whether a row also gets what a reader needs to follow splits and renames
   * @param adjusted whether the stream has adjustments
   */
  Selection.Rows rowsOf(OrderStream stream, boolean withSymbols, boolean adjusted) {
    return new Selection.Rows() {
      @Override
      public void take(Row row) throws IOException {
        beginRow(row.table(), stream.cursor(), row.cells());
        if (withSymbols) {
          json.writeNumberField("symbolId", row.symbolId());
        }
        if (withSymbols && !(adjusted && row.isCoveredByAdjustments())) {
          json.writeNumberField("orderDay", row.orderDay());
        }
        endRow();
      }

      @Override
      public void takeAdjustment(Adjustment row) throws IOException {
        beginRow(Table.ADJUSTMENTS, stream.cursor(), row.cells());
        if (withSymbols) {
          json.writeNumberField("symbolId", row.symbolId());
        }
        endRow();
      }
    };
  }

  /** Empty cells are left out. */
  private void beginRow(Table table, String cursor, @Nullable Object[] cells) throws IOException {
    List<SerializedString> names = Objects.requireNonNull(keys.get(table));
    begin(table.label(), cursor);
    json.writeStartObject();
    for (int i = 0; i < cells.length; i++) {
      if (cells[i] != null) {
        json.writeFieldName(names.get(i));
        json.writeObject(cells[i]);
      }
    }
  }

  private void endRow() throws IOException {
    json.writeEndObject();
    json.writeRaw("\n\n");
  }

  void other(String event, String cursor, Object data) throws IOException {
    begin(event, cursor);
    json.writeRaw(new String(Json.compact(data), StandardCharsets.UTF_8) + "\n\n");
  }

  @Override
  public void flush() throws IOException {
    json.flush();
    if (pending.size() > 0) {
      pending.writeTo(out);
      pending.reset();
    }
  }

  private void begin(String event, String cursor) throws IOException {
    json.writeRaw("event: " + event + (cursor.isEmpty() ? "" : "\nid: ") + cursor + "\ndata: ");
  }
}
