package dev.twinlane.cli;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The system's Chromium, headless. It notes all that a sound page would never do. */
final class Chromium implements AutoCloseable {
  private static final double PATIENCE_MS = 90_000;

  /** Script errors, breaches of the content security policy, and script dialogs. */
  final List<String> mishaps = new ArrayList<>();

  final List<String> requested = new ArrayList<>();

  private final Playwright playwright;
  private final Browser browser;

  Chromium(Path program) {
    PlaywrightAssertions.setDefaultAssertionTimeout(PATIENCE_MS);
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    browser =
        playwright.chromium().launch(new BrowserType.LaunchOptions().setExecutablePath(program));
  }

  static Optional<Path> find() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .flatMap(dir -> Stream.of("chromium", "chromium-browser").map(name -> Path.of(dir, name)))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Opens a window that shares nothing with the others. */
  Page window() {
    Page page = browser.newPage(new Browser.NewPageOptions().setViewportSize(1280, 800));
    page.setDefaultTimeout(PATIENCE_MS);
    page.onRequest(request -> requested.add(request.url()));
    page.onPageError(mishaps::add);
    page.onDialog(
        dialog -> {
          mishaps.add("a script opened a dialog: " + dialog.message());
          dialog.dismiss();
        });
    page.onConsoleMessage(
        message -> {
          if (message.text().contains("Content Security Policy")) {
            mishaps.add(message.text());
          }
        });
    return page;
  }

  @Override
  public void close() {
    playwright.close();
  }
}
