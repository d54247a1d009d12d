package dev.twinlane.output.markup;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** An element of HTML or SVG. All text and attributes are escaped, so none can become markup. */
public final class Element {
  private static final Set<String> VOID = Set.of("meta", "path", "rect", "line");
  private static final Set<String> ON_A_NEW_LINE =
      Set.of("section", "svg", "path", "rect", "line", "text", "tr", "p");

  /** XML has no way to spell most of these, and the last ones would reorder the text around. */
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\uFFFE\\uFFFF\\u202A-\\u202E\\u2066-\\u2069&&[^\\n]]");

  private final String name;
  private final Map<String, String> attributes = new LinkedHashMap<>();
  private final List<Element> children = new ArrayList<>();
  private String text = "";

  Element(String name) {
    this.name = name;
  }

  /** Adds a child, and returns it. */
  public Element add(String name) {
    Element child = new Element(name);
    children.add(child);
    return child;
  }

  /** Adds a child of a CSS class, and returns it. */
  public Element add(String name, String style) {
    return add(name).set("class", style);
  }

  public void add(Plot plot) {
    children.add(plot.svg);
  }

  public Element set(String attribute, String value) {
    attributes.put(attribute, value);
    return this;
  }

  Element set(String attribute, double pixels) {
    return set(attribute, spell(pixels));
  }

  /** Sets the text that stands before the children. */
  public Element text(String text) {
    this.text = text;
    return this;
  }

  /** Spells a coordinate to a tenth of a pixel. */
  static String spell(double pixels) {
    return BigDecimal.valueOf(Math.round(pixels * 10), 1).stripTrailingZeros().toPlainString();
  }

  String markup() throws IOException {
    StringWriter markup = new StringWriter();
    try {
      XMLStreamWriter out = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(markup);
      write(out);
      out.close();
    } catch (XMLStreamException e) {
      throw new IOException(e);
    }
    return markup + "\n";
  }

  private void write(XMLStreamWriter out) throws XMLStreamException {
    boolean empty = VOID.contains(name) && children.isEmpty();
    if (empty) {
      out.writeEmptyElement(name);
    } else {
      out.writeStartElement(name);
    }
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      out.writeAttribute(attribute.getKey(), printable(attribute.getValue()));
    }
    out.writeCharacters(printable(text));
    for (Element child : children) {
      out.writeCharacters(ON_A_NEW_LINE.contains(child.name) ? "\n" : "");
      child.write(out);
    }
    if (!empty) {
      out.writeEndElement();
    }
  }

  private static String printable(String text) {
    return UNPRINTABLE.matcher(text).replaceAll("\uFFFD");
  }
}
