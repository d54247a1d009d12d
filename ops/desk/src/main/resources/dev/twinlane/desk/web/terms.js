// The columns for the terms of a request, which a plain side and price do not tell.

import { price } from "./listing.js";

const PRICE = price("Price", "price");

export const LIMIT = {
  ...PRICE,
  key: "market",
  format: (market, row) => (market ? "market" : PRICE.format(row.price)),
};

export const SIDE_OR_SHORT = {
  title: "Side",
  key: "side",
  format: (side, row) => (row.shortSale ? "short" : side),
};
