package dev.twinlane.output.markup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** An HTML page that loads nothing and runs nothing. */
public final class Page {
  private final Element html = new Element("html").set("lang", "en");
  private final Element body;

  public Page(String title) {
    Element head = html.add("head");
    head.add("meta").set("charset", "utf-8");
    head.add("meta").set("name", "viewport").set("content", "width=device-width, initial-scale=1");
    head.add("meta")
        .set("http-equiv", "Content-Security-Policy")
        .set("content", "default-src 'none'; style-src 'unsafe-inline'");
    head.add("title").text(title);
    head.add("style").text(styleSheet("page.css"));
    body = html.add("body").add("main");
  }

  public Element body() {
    return body;
  }

  public void write(Path file) throws IOException {
    Files.writeString(file, "<!DOCTYPE html>\n" + html.markup());
  }

  /** HTML reads a style sheet without unescaping it, so it must hold no character to escape. */
  static String styleSheet(String name) {
    try (InputStream file = Objects.requireNonNull(Page.class.getResourceAsStream(name))) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8).replace("\r", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
