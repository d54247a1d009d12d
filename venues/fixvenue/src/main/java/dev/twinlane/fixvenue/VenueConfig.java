package dev.twinlane.fixvenue;

import dev.twinlane.exchange.ExchangeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * All that fixes the venue's behaviour.
 *
 * @param exchange its market, the length of its one day, its delay and its luck
 * @param symbols the tickers of the market's symbols, by number
 * @param port on the loopback address
 * @param sites what its record calls a client, by the client's IP address
 * @param directory where it keeps its sessions' stores and its journal
 */
public record VenueConfig(
    ExchangeConfig exchange,
    List<String> symbols,
    int port,
    String compId,
    List<String> logins,
    List<String> dataLogins,
    Map<String, String> sites,
    Path directory) {}
